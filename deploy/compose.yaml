# A cluster on one machine, with its store in a volume.
#
#   FRESHET_TOKEN=$(openssl rand -hex 16) docker compose -f deploy/compose.yaml up
#
# To add a worker, copy one and give it a name of its own.
x-node: &node
  image: ${FRESHET_IMAGE:-freshet:0.1.0}
  restart: unless-stopped
  environment:
    FRESHET_STORE: /var/lib/freshet/store
  volumes:
    - store:/var/lib/freshet

x-coordinator: &coordinator
  <<: *node
  volumes:
    - store:/var/lib/freshet
    # The note of where the log ends must outlast the container. By it, an older copy of the store is noticed.
    - notes:/var/cache/freshet

x-worker: &worker
  <<: *node
  # A worker that is told to stop first hands its share to the others.
  stop_grace_period: 2m
  volumes:
    - store:/var/lib/freshet
    - cache:/var/cache/freshet

services:
  c1:
    <<: *coordinator
    command: coordinator --name c1 --listen 0.0.0.0:7001 --advertise c1:7001
  c2:
    <<: *coordinator
    command: coordinator --name c2 --listen 0.0.0.0:7001 --advertise c2:7001
  w1:
    <<: *worker
    command: worker --name w1 --listen 0.0.0.0:7002 --advertise w1:7002 --threads 2 --memory 2GiB
  w2:
    <<: *worker
    command: worker --name w2 --listen 0.0.0.0:7002 --advertise w2:7002 --threads 2 --memory 2GiB
  g1:
    <<: *node
    command: gateway --name g1 --listen 0.0.0.0:7878 --pg-listen 0.0.0.0:5432 --memory 1GiB
    environment:
      FRESHET_STORE: /var/lib/freshet/store
      FRESHET_TOKEN: ${FRESHET_TOKEN:?set it to a secret for the administrator}
    ports:
      - "127.0.0.1:7878:7878"
      - "127.0.0.1:7432:5432"
    ulimits:
      nofile: 65536
    healthcheck:
      test: [CMD, /usr/bin/freshet, status]
      interval: 10s

volumes:
  store:
  notes:
  cache:
