config-version: 2
name: dbt_freshet
version: 0.1.0
macro-paths: [macros]
