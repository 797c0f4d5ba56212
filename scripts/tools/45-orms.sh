# Django, Alembic, Drizzle and Prisma's client. Prisma's own migrations need a program that no package registry serves.
once django-5.2.20 from_pypi 'django==5.2.20'
once alembic-1.21.0 from_pypi 'alembic==1.21.0' 'sqlalchemy==2.1.10'
once node-orms-1 npm install --silent --ignore-scripts --prefix "$TOOLS/orms" \
    pg@8.23.1 drizzle-orm@0.45.4 drizzle-kit@0.31.11 prisma@7.10.1 @prisma/client@7.10.1 @prisma/adapter-pg@7.10.1
export ORMS=$TOOLS/orms
