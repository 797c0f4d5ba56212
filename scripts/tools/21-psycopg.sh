# psycopg, which the gateway's PostgreSQL protocol is tested with. psql comes with PostgreSQL, in the script before.
once psycopg-3.3.11 from_pypi 'psycopg[binary]==3.3.11'
