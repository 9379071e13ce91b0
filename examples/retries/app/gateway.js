// Passes POST /<payment> on to the ledger. It tries three times, for 500 ms each, and then answers 504.
"use strict";

const { once } = require("node:events");
const http = require("node:http");
const net = require("node:net");
const { setTimeout: sleep } = require("node:timers/promises");

async function book(payment) {
  const signal = AbortSignal.timeout(500);
  const ledger = net.connect({ host: process.argv[2], port: 7000 });
  try {
    ledger.end(`${payment}\n`);
    const [balance] = await once(ledger, "data", { signal });
    return balance;
  } finally {
    ledger.on("error", () => {}).destroy();
  }
}

async function handle(request, response) {
  for (const backoffMs of [0, 100, 200]) {
    await sleep(backoffMs);
    try {
      return response.end(await book(request.url.slice(1)));
    } catch (error) {
      console.log(`${request.url}: ${error.message}`);
    }
  }
  response.writeHead(504).end();
}

http.createServer(handle).listen(8080);
