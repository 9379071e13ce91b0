import sys
from typing import Any

import pika  # type: ignore[import-not-found]

from lockstep_guest import History, NotDone, Operation


def connect(node: str) -> Any:
    channel = pika.BlockingConnection(pika.ConnectionParameters(node, heartbeat=2, socket_timeout=2)).channel()
    if sys.argv[1] == "on":
        channel.confirm_delivery()
    channel.queue_declare("jobs", durable=True, arguments={"x-queue-type": "quorum"})
    return channel


def perform(channel: Any, operation: Operation) -> object:
    if operation.f == "enqueue":
        return channel.basic_publish("", "jobs", str(operation.value))
    try:
        delivery, _, body = channel.basic_get("jobs")
    except pika.exceptions.AMQPError as error:
        raise NotDone("a message stays until it is acknowledged") from error
    return delivery and (channel.basic_ack(delivery.delivery_tag) or int(body))


History(model="queue", recovers_within=30).run(perform, ["rabbit"], connect=connect, seconds=70, clients=12, rate=20)
