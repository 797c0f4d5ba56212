# scripts/site builds this. Paths under `nav` are relative to the repository's root: see mkdocs_hooks.py.
site_name: Freshet
docs_dir: images
site_dir: ../target/site
use_directory_urls: false
hooks: [mkdocs_hooks.py]

theme:
  name: material
  font: false
  features: [content.code.copy, navigation.sections, navigation.footer]

markdown_extensions:
  - pymdownx.superfences
  - toc:
      permalink: true
      # The same anchors as on GitHub.
      slugify: !!python/object/apply:pymdownx.slugs.slugify { kwds: { case: lower } }

validation:
  links: { anchors: warn, unrecognized_links: warn }

not_in_nav: |
  /journal/
  /audit/
  /crates/
  /workloads/

nav:
  - README.md
  - Contents: docs/README.md
  - docs/guarantees.md
  - Tutorials:
      - docs/tutorial/first-view.md
      - docs/tutorial/live-page.md
      - docs/tutorial/live-map.md
  - Building an application:
      - docs/how-to/ingest.md
      - docs/how-to/kafka.md
      - docs/how-to/postgres-source.md
      - docs/how-to/sources.md
      - docs/how-to/subscribe.md
      - docs/how-to/live-queries.md
      - docs/how-to/sinks.md
      - docs/how-to/time.md
      - docs/how-to/bad-data.md
      - docs/how-to/changes.md
      - docs/how-to/orms.md
      - docs/how-to/schemas.md
      - docs/how-to/dbt.md
      - docs/how-to/security.md
      - docs/how-to/erasure.md
      - clients/README.md
  - Running a cluster:
      - docs/how-to/deploying.md
      - docs/how-to/operations.md
      - docs/how-to/alerts.md
      - docs/how-to/backups.md
      - docs/how-to/set-time.md
      - docs/how-to/upgrading.md
      - docs/how-to/pools.md
      - docs/how-to/bench-and-check.md
  - Reference:
      - docs/reference/interface.md
      - docs/reference/sql.md
      - docs/reference/sql-differences.md
      - docs/reference/functions.md
      - docs/reference/geography.md
      - docs/reference/postgres.md
      - docs/reference/transactions.md
      - docs/reference/sinks.md
      - docs/reference/limits.md
      - docs/reference/compatibility.md
      - docs/reference/known-issues.md
      - docs/reference/glossary.md
  - Explanation:
      - docs/explanation/how-it-works.md
      - docs/explanation/query-costs.md
      - docs/explanation/plans.md
      - docs/explanation/teams.md
      - docs/explanation/threads.md
      - docs/explanation/successors.md
      - docs/explanation/twins.md
      - docs/explanation/memory-and-disk.md
      - docs/explanation/state.md
      - docs/explanation/overload.md
      - docs/explanation/forks.md
      - docs/explanation/stops.md
      - docs/explanation/benchmarks.md
      - docs/explanation/scale.md
      - docs/explanation/nexmark.md
      - docs/explanation/verification.md
      - docs/explanation/alternatives.md
  - The project:
      - ARCHITECTURE.md
      - CONTRIBUTING.md
      - CHANGELOG.md
      - Design journal: journal/README.md
