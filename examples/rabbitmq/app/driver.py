"""Publishes to a quorum queue through a failure of its leader, and then reads every confirmed message back."""

import itertools
import time
from typing import Any

import pika  # type: ignore[import-not-found]

SERVERS = itertools.cycle(["rabbit0", "rabbit1", "rabbit2"])
BEGIN_AT, END_AT = 45, 200


def connect() -> Any:
    while True:
        try:
            settings = pika.ConnectionParameters(next(SERVERS), heartbeat=5, socket_timeout=3)
            channel = pika.BlockingConnection(settings).channel()
            channel.confirm_delivery()
            channel.queue_declare("jobs", durable=True, arguments={"x-queue-type": "quorum"})
            return channel
        except (pika.exceptions.AMQPError, pika.adapters.utils.connection_workflow.AMQPConnectorException):
            time.sleep(1)


def main() -> None:
    time.sleep(BEGIN_AT)
    channel, confirmed = connect(), set()
    for number in itertools.takewhile(lambda _: time.monotonic() < END_AT, itertools.count()):
        try:
            channel.basic_publish("", "jobs", str(number), pika.BasicProperties(delivery_mode=2))
            confirmed.add(number)
            channel.connection.sleep(1)
        except pika.exceptions.AMQPError as error:
            print(f"message {number} was not confirmed: {error!r}")
            channel = connect()

    found = set()
    while body := channel.basic_get("jobs", auto_ack=True)[2]:
        found.add(int(body))
    assert confirmed <= found, f"lost {sorted(confirmed - found)}"
    assert len(confirmed) > 50, f"only {len(confirmed)} messages were confirmed"
    print(f"all {len(confirmed)} confirmed messages are there")


main()
