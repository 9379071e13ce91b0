# Redis, and a client with a test template. With FSYNC=everysec, a search finds that a power loss takes acknowledged writes.
x-redis: &redis
  image: redis:7
  entrypoint: [sh, -c]

services:
  redis:
    <<: *redis
    command:
      - |
        # Redis does not start on a log whose end a power loss has torn.
        echo y | redis-check-aof --fix /data/appendonlydir/*.manifest
        exec redis-server --dir /data --protected-mode no --appendonly yes --appendfsync ${FSYNC:-always}
    volumes:
      - data:/data
    healthcheck:
      test: redis-cli ping | grep PONG
      interval: 1s

  client:
    <<: *redis
    command:
      - |
        echo '{"antithesis_setup": {"status": "complete"}}' >> $$ANTITHESIS_OUTPUT_DIR/sdk.jsonl
        exec sleep 1d
    depends_on:
      redis:
        condition: service_healthy
    volumes:
      - ./templates:/opt/antithesis/test/v1:ro
    labels:
      com.antithesis.exclude_from_faults: kill,pause,stop

volumes:
  data:
