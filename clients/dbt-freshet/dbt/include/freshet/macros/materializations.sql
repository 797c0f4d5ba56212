{#- Each model is one transaction around a CREATE OR REPLACE. Freshet leaves a view alone if its plan is unchanged, and
    otherwise swaps the new one in after its backfill. Nothing is dropped or renamed, so subscriptions stay open. -#}

{% materialization view, adapter='freshet' %}
  {{ return(freshet_replace_view('view')) }}
{% endmaterialization %}

{% materialization materialized_view, adapter='freshet' %}
  {{ return(freshet_replace_view('materialized_view')) }}
{% endmaterialization %}

{#- A materialized view is what these two approximate, so a project for a warehouse runs as it is. -#}
{% materialization table, adapter='freshet' %}
  {{ return(freshet_replace_view('materialized_view')) }}
{% endmaterialization %}

{% materialization incremental, adapter='freshet' %}
  {{ return(freshet_replace_view('materialized_view')) }}
{% endmaterialization %}

{% materialization snapshot, adapter='freshet' %}
  {{ exceptions.raise_compiler_error("Freshet has no snapshots. Send a view's changes to a sink instead.") }}
{% endmaterialization %}

{% macro freshet_replace_view(kind) %}
  {% set existing = load_cached_relation(this) %}
  {% set relation = this.incorporate(type=kind) %}
  {% set options = {} %}
  {% for name in ['timezone'] + (['pool'] if kind != 'view' else []) if freshet_config(name) %}
    {% do options.update({name: freshet_config(name)}) %}
  {% endfor %}
  {% if kind != 'view' and should_full_refresh() %}
    {% do options.update({'history': 'discard'}) %}
  {% endif %}

  {{ run_hooks(pre_hooks, inside_transaction=False) }}
  {{ run_hooks(pre_hooks, inside_transaction=True) }}
  {% if config.get('contract').enforced %}
    {{ get_assert_columns_equivalent(sql) }}
  {% endif %}
  {% if existing is not none and existing.type != kind %} {% do freshet_check_drop_spares_sinks(existing) %} {% endif %}
  {% set replacement %}
    {{ config.get('sql_header') or '' }}
    {% if existing is not none and existing.type != kind %}
      drop {{ existing.type | replace('_', ' ') }} {{ existing }} cascade;
    {% endif %}
    create or replace {{ kind | replace('_', ' ') }} {{ relation }}
    {% if options %} with ({{ freshet_options(options) }}) {% endif %}
    as {{ sql }}
  {% endset %}
  {% if existing is not none and kind != 'view' %}
    {% do freshet_release_columns(relation, replacement, freshet_config('policies'), config.get('indexes')) %}
  {% endif %}
  {% call statement('main') %} {{ replacement }} {% endcall %}
  {% if kind != 'view' %}
    {% do freshet_apply_indexes(relation, config.get('indexes')) %}
    {% do freshet_apply_policies(relation, freshet_config('policies')) %}
    {% do freshet_apply_sink(relation, freshet_config('sink')) %}
  {% elif freshet_config('policies') or freshet_config('sink') %}
    {{ exceptions.raise_compiler_error("A model with policies or a sink needs materialized='materialized_view'.") }}
  {% endif %}
  {#- A right belongs to the name, and so may be older than the view. -#}
  {% do apply_grants(relation, config.get('grants'), should_revoke=True) %}
  {% do persist_docs(relation, model) %}
  {{ run_hooks(post_hooks, inside_transaction=True) }}
  {{ adapter.commit() }}
  {{ run_hooks(post_hooks, inside_transaction=False) }}
  {{ return({'relations': [relation]}) }}
{% endmacro %}

{#- Newer versions of dbt want the keys that they do not know under `meta`. -#}
{% macro freshet_config(name) %}
  {% set meta = config.get('meta') or {} %}
  {{ return(meta[name] if name in meta else config.get(name)) }}
{% endmacro %}

{#- The information schema has no materialized views. -#}
{% macro freshet__get_columns_in_relation(relation) %}
  {% set query %}
    select attname, format_type(atttypid, atttypmod) from pg_attribute
    where attrelid = to_regclass({{ freshet_literal(relation) }}) order by attnum
  {% endset %}
  {{ return(sql_convert_columns_in_relation(run_query(query))) }}
{% endmacro %}
