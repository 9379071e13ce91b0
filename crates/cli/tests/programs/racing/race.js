// A hot loop in generated code, which only another thread can end.
const { Worker, isMainThread, workerData } = require("worker_threads");
const [ROUNDS, STOP, SEEN] = [0, 1, 2];

if (isMainThread) {
  const shared = new Int32Array(new SharedArrayBuffer(12));
  new Worker(__filename, { workerData: shared }).on("online", () => {
    const table = new Map();
    for (let round = 0; !Atomics.load(shared, STOP); shared[ROUNDS] = ++round) {
      if (round % 64 == 0) table.set(round % 9973, JSON.parse(JSON.stringify({ round })));
    }
    console.log(shared.join(" "));
  });
} else {
  for (let look = 0; look < 20; look++) {
    Atomics.wait(workerData, STOP, 0, 10);
    workerData[SEEN] = Math.imul(workerData[SEEN], 31) + workerData[ROUNDS];
  }
  Atomics.store(workerData, STOP, 1);
}
