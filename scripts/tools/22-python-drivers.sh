# asyncpg and SQLAlchemy, which read the system catalog as soon as they connect.
once asyncpg-0.32.0 from_pypi 'asyncpg==0.32.0'
once sqlalchemy-2.1.10 from_pypi 'sqlalchemy==2.1.10'
