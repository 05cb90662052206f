# One of the ledger's three database servers. Fill in each ${...}; README.md says how.
scope: kestrel
name: ${NAME}

etcd3:
  hosts: ${ETCD_HOSTS}

restapi:
  listen: ${ADDRESS}:8008
  connect_address: ${ADDRESS}:8008
  authentication: { username: patroni, password: "${ADMIN_PASSWORD}" }

bootstrap:
  dcs:
    # A dead primary is replaced once its lease runs out. Plain Patroni would raise this to 20, and logs that it does.
    ttl: 12
    loop_wait: 1
    retry_timeout: 5
    # A primary that has crashed is replaced at once, without waiting for it to recover.
    primary_start_timeout: 0
    # Every commit waits for a standby, and only that standby may be promoted.
    synchronous_mode: true
    # With no standby left, commits wait. Without this they would go on unreplicated.
    synchronous_mode_strict: true
    # That standby has every confirmed commit. By default it is never promoted if it lacks over 1 MB of other log.
    maximum_lag_on_failover: 1099511627776
    postgresql:
      use_pg_rewind: true
      parameters:
        shared_buffers: 512MB
        # After a fail-over the other standby may be ahead of the new primary. It is then rewound, and needs the log from
        # where the last checkpoint began, which is at most about max_wal_size back. Without that log it never follows
        # again, and nothing settles. A rewind copies all the log that is kept, so both sizes are small.
        max_wal_size: 512MB
        wal_keep_size: 1GB
        # A frozen standby is given up soon, so that commits wait for the other one.
        wal_sender_timeout: 10s
        wal_receiver_timeout: 10s
        wal_retrieve_retry_interval: 1s
        password_encryption: scram-sha-256
  initdb: [data-checksums, { encoding: UTF8 }, { locale: C }]

postgresql:
  listen: ${ADDRESS}:5432
  connect_address: ${ADDRESS}:5432
  data_dir: ${FOLDER}/data
  bin_dir: ${POSTGRES_BIN}
  pgpass: ${FOLDER}/pgpass
  # A standby that was rewound just as its primary died cannot finish starting. Patroni points it at the next primary
  # only once this wait is over, and until then nothing settles.
  pg_ctl_timeout: 10
  parameters:
    unix_socket_directories: ${FOLDER}
  authentication:
    superuser: { username: postgres, password: "${ADMIN_PASSWORD}" }
    replication: { username: replicator, password: "${ADMIN_PASSWORD}" }
  pg_hba:
    - host all all ${SUBNET} scram-sha-256
    - host replication replicator ${SUBNET} scram-sha-256
