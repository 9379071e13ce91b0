services:
  base:
    build: .
    command: [first, words]
    cap_drop: [ALL]
    group_add: ["1"]
    environment: {A: base, B: base, D: base}
    volumes: ["./base.yaml:/base", "/data"]
    healthcheck: {test: curl -f localhost || exit 1, retries: 9}
