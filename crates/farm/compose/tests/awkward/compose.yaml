version: "3.9"
name: Awkward
include:
  - sub/included.yaml
x-common: &common
  image: "app:${TAG:-${FALLBACK:-none}}"
  restart: unless-stopped
x-env: &env
  SHARED: anchor
  OWN: anchor
services:
  scalars:
    <<: [*common]
    environment:
      <<: *env
      OWN: own
      FLOAT: 1.10
      WHOLE: 1.0
      BIG: 1e21
      MILLIONS: 12345678.5
      OCTAL: 0755
      HEX: 0x1F
      GROUPED: 1_000
      WORD: yes
      BOOL: True
      QUOTED: "010"
      VERSION: 1.2.3
      TIME: 22:22
      EMPTY: ""
      PLAIN:
      UNSET:
      BRACES: "{name} $${HOME} $$ 5$ $1"
      FORMS: ${BLANK-a}|${BLANK:-b}|${BLANK+c}|${BLANK:+d}|${PLAIN:?why}|$PLAIN.$UNSET
      JSON: '${UNSET:-{"a": 1}}'
      FROM_FILE: $DOUBLE $SINGLE $LINES $COLON
    command: >
      sh -c "echo 'a  b' \"c\" $$X
      && exit" #1 a\ b ''
    entrypoint: []
  child:
    extends: {file: sub/base.yaml, service: base}
    env_file: [sub/service.env, {path: absent.env, required: false}]
    environment: [B=child, PLAIN, C=x=y]
    volumes: ["./sub:/data/:ro,z", "named:/named:nocopy", {type: tmpfs, target: /t, tmpfs: {size: 1m, mode: 01777}}]
    healthcheck: {interval: 1m30s}
    depends_on: [scalars, included]
    links: ["scalars:other.example"]
    secrets: [key]
    mem_limit: 1.5g
    user: 1000:1000
    ulimits: {memlock: -1, nofile: {soft: 10, hard: 20}}
    extra_hosts: ["old:10.1.1.1", "new=::1"]
  many:
    <<: *common
    profiles: [extra]
    deploy: {replicas: 2, resources: {limits: {cpus: "1.5", memory: 50M}}}
  unwanted:
    image: other
    profiles: [never]
volumes:
  named:
secrets:
  key: {file: ./sub/service.env}
