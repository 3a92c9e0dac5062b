# Five nodes on one machine, for trying SealedSum. They share a disk, so this survives the
# loss of a container but not of the machine. In this folder:
#
#   docker load -i ../../dist/release/sealedsumd-*-linux-amd64.oci.tar
#   export IMAGE=localhost/sealedsumd:VERSION OWNER=$(id -u):$(id -g)
#   sealedsum deal cluster.toml --out kits --make-keys
#   for n in 1 2 3 4 5; do docker compose run --rm node-$n init --kit /etc/sealedsum; done   # once, ever
#   docker compose up -d
#   sealedsum status --kit kits/operator
#
# Each node keeps its data in its own kit's folder, and sees no other kit.

x-node: &node
  image: ${IMAGE:?name the sealedsumd image}
  user: ${OWNER:?give the uid and gid that own the kits}
  restart: unless-stopped
  stop_grace_period: 60s
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]

services:
  node-1:
    <<: *node
    volumes: ["./kits/nodes/node-1:/etc/sealedsum"]
    ports: ["127.0.0.1:7410:7400"]
  node-2:
    <<: *node
    volumes: ["./kits/nodes/node-2:/etc/sealedsum"]
    ports: ["127.0.0.1:7420:7400"]
  node-3:
    <<: *node
    volumes: ["./kits/nodes/node-3:/etc/sealedsum"]
    ports: ["127.0.0.1:7430:7400"]
  node-4:
    <<: *node
    volumes: ["./kits/nodes/node-4:/etc/sealedsum"]
    ports: ["127.0.0.1:7440:7400"]
  node-5:
    <<: *node
    volumes: ["./kits/nodes/node-5:/etc/sealedsum"]
    ports: ["127.0.0.1:7450:7400"]
