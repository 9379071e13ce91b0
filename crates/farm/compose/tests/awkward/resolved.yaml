# What Docker Compose 5.5.1 gives for `-f compose.yaml -f override.yaml config`, with its paths made relative again.
name: awkward
services:
  child:
    build:
      context: ./sub
      dockerfile: Dockerfile
    command:
      - replaced
    depends_on:
      included:
        condition: service_started
        required: true
      scalars:
        condition: service_healthy
        required: true
    environment:
      A: base
      B: child
      C: x=y
      D: base
      E: two words-child
      PLAIN: two words
    extra_hosts:
      - new=::1
      - old=10.1.1.1
    group_add:
      - "2"
    healthcheck:
      test:
        - CMD-SHELL
        - curl -f localhost || exit 1
      interval: 1m30s
      retries: 9
    links:
      - scalars:other.example
    mem_limit: "1610612736"
    networks:
      default: null
    secrets:
      - source: key
        target: /run/secrets/key
    ulimits:
      memlock: -1
      nofile:
        soft: 10
        hard: 20
    user: 1000:1000
    volumes:
      - type: bind
        source: ./sub/base.yaml
        target: /base
        bind: {}
      - type: bind
        source: ./sub
        target: /data
        read_only: true
        bind:
          selinux: z
      - type: volume
        source: named
        target: /named
        volume:
          nocopy: true
      - type: tmpfs
        target: /t
        tmpfs:
          size: "1048576"
          mode: 1023
  included:
    image: awkward/included
    networks:
      default: null
    volumes:
      - type: bind
        source: ./sub/service.env
        target: /env
        bind: {}
  many:
    profiles:
      - extra
    deploy:
      replicas: 2
      resources:
        limits:
          cpus: 1.5
          memory: "52428800"
    image: app:1.10
    networks:
      default: null
    restart: unless-stopped
  scalars:
    command:
      - sh
      - -c
      - echo 'a  b' "c" $$X && exit
      - '#1'
      - a b
      - ""
    entrypoint: []
    environment:
      BIG: "1e+21"
      BOOL: "true"
      BRACES: '{name} $${HOME} $$ 5$$ $$1'
      EMPTY: ""
      FLOAT: "1.1"
      FORMS: '|b|c||two words|two words.'
      FROM_FILE: |-
        tab	two words $$X "q" $$PLAIN\t# one
        two http://a#b
      GROUPED: "1000"
      HEX: "31"
      JSON: '{"a": 1}'
      MILLIONS: "1.23456785e+07"
      OCTAL: "493"
      PLAIN: two words
      QUOTED: "010"
      SHARED: anchor
      TIME: '22:22'
      UNSET: null
      VERSION: 1.2.3
      WHOLE: "1"
      WORD: 'yes'
    image: app:1.10
    networks:
      default: null
    restart: unless-stopped
networks:
  default:
    name: awkward_default
volumes:
  named:
    name: awkward_named
secrets:
  key:
    name: awkward_key
    file: ./sub/service.env
x-common:
  image: app:1.10
  restart: unless-stopped
x-env:
  OWN: anchor
  SHARED: anchor
