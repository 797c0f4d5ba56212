{#- dbt loads a seed again with a TRUNCATE, which backfills its readers, and is refused if one would lose its history. So a
    seed whose table has exactly the file's rows is left alone. -#}

{% macro freshet__create_csv_table(model, agate_table) %}
  {% do freshet_check_seed() %}
  {{ return(default__create_csv_table(model, agate_table)) }}
{% endmacro %}

{% macro freshet__reset_csv_table(model, full_refresh, old_relation, agate_table) %}
  {% do freshet_check_seed() %}
  {% if full_refresh %} {% do freshet_check_drop_spares_sinks(old_relation) %} {% endif %}
  {% if full_refresh or not freshet_has_rows(old_relation, model, agate_table) %}
    {{ return(default__reset_csv_table(model, full_refresh, old_relation, agate_table)) }}
  {% endif %}
  {% do store_result('unchanged_seed', response='OK') %}
  {{ return('') }}
{% endmacro %}

{% macro freshet__load_csv_rows(model, agate_table) %}
  {{ return('' if load_result('unchanged_seed') else default__load_csv_rows(model, agate_table)) }}
{% endmacro %}

{% macro freshet_check_seed() %}
  {% if freshet_config('policies') %}
    {{ exceptions.raise_compiler_error("A seed can't have policies. Put them on a model that reads it.") }}
  {% endif %}
{% endmacro %}

{#- Freshet writes both sides as text, the file's values once they have their columns' types. -#}
{% macro freshet_has_rows(relation, model, agate_table) %}
  {% set columns = adapter.get_columns_in_relation(relation) %}
  {% set own_names = columns | map(attribute='name') | map('lower') | list %}
  {% set stored, given = [], [] %}
  {% if own_names | sort != agate_table.column_names | map('lower') | sort %} {{ return(false) }} {% endif %}
  {% for name in agate_table.column_names %}
    {% set column = columns | selectattr('name', 'eq', name) | first or columns[own_names.index(name | lower)] %}
    {#- The information schema has neither the places of a time nor the items of an array. -#}
    {% set type = model['config'].get('column_types', {}).get(name, column.data_type) %}
    {% if type == 'ARRAY' %} {{ return(false) }} {% endif %}
    {#- A cast would cut a text that an INSERT keeps whole. -#}
    {% set type = modules.re.sub('(?i)^ *(varchar|char(acter)? +varying)[^[]*', 'text', type) %}
    {% set type = modules.re.sub('(?i)^ *(bp)?char[^[]*', 'bpchar', type) %}
    {% do stored.append(freshet_name(column.name) ~ '::text') %}
    {% do given.append('column' ~ loop.index ~ '::' ~ type ~ '::text') %}
  {% endfor %}
  {% set wanted, row = [], '(' ~ (['%s'] * given | length) | join(', ') ~ ')' %}
  {% for chunk in agate_table.rows | batch(get_batch_size()) %}
    {% set bindings = [] %}
    {% for values in chunk %} {% do bindings.extend(values) %} {% endfor %}
    {% set query = 'select ' ~ given | join(', ') ~ ' from (values ' ~ ([row] * chunk | length) | join(', ') ~ ') file' %}
    {% do wanted.extend(adapter.add_query(query, bindings=bindings, abridge_sql_log=true)[1].fetchall()) %}
  {% endfor %}
  {% set held = adapter.add_query('select ' ~ stored | join(', ') ~ ' from ' ~ relation)[1].fetchall() %}
  {{ return(held | map('string') | sort(case_sensitive=true) == wanted | map('string') | sort(case_sensitive=true)) }}
{% endmacro %}
