services:
  included:
    image: ${COMPOSE_PROJECT_NAME}/included
    volumes: [./service.env:/env]
