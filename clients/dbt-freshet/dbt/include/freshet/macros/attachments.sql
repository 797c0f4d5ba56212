{#- What goes with a materialized view. Each macro makes the view have what its configuration lists, and changes nothing
    that is already right. If the configuration lacks the key, the macro leaves alone what was made by hand. -#}

{% macro freshet_apply_policies(relation, policies) %}
  {% if policies is none %} {{ return('') }} {% endif %}
  {% set existing = run_query('select policyname from pg_policies where ' ~ freshet_is_on(relation)).columns[0].values() %}
  {% for name in existing if name not in policies %}
    {% do run_query('drop policy ' ~ freshet_name(name) ~ ' on ' ~ relation) %}
  {% endfor %}
  {% for name, given in policies.items() %}
    {% set policy = {'using': given} if given is string else given %}
    {% set roles = [policy.to] if policy.get('to') is string else policy.get('to', ['public']) %}
    {% call statement('policy') %}
      {{ 'alter' if name in existing else 'create' }} policy {{ freshet_name(name) }} on {{ relation }}
      to {% for role in roles %} {{ freshet_name(role) }} {{ ',' if not loop.last }} {% endfor %}
      using ({{ policy.using }})
    {% endcall %}
  {% endfor %}
{% endmacro %}

{#- An index is named after its columns, so an unchanged one is found again. -#}
{% macro freshet_apply_indexes(relation, indexes) %}
  {% if indexes is none %} {{ return('') }} {% endif %}
  {% set wanted = [] %}
  {% for index in indexes %}
    {% set columns = index.columns | join(', ') %}
    {% do wanted.append('dbt_' ~ local_md5(relation.identifier ~ ' ' ~ columns)) %}
    {% call statement('index') %}
      create {{ 'unique' if index.get('unique') }} index if not exists {{ wanted[-1] }} on {{ relation }} ({{ columns }})
    {% endcall %}
  {% endfor %}
  {% for name in run_query('select indexname from pg_indexes where ' ~ freshet_is_on(relation)).columns[0].values() %}
    {% if name.startswith('dbt_') and name not in wanted %}
      {% do run_query('drop index ' ~ freshet_name(relation.schema) ~ '.' ~ freshet_name(name)) %}
    {% endif %}
  {% endfor %}
{% endmacro %}

{#- The sink has the view's name. A developer's target must not write to production's destination, so the configuration
    has a sink's options under the name of each target that is to have one. -#}
{% macro freshet_apply_sink(relation, by_target) %}
  {% if by_target is none %} {{ return('') }} {% endif %}
  {% if by_target.values() | reject('mapping') | list %}
    {{ exceptions.raise_compiler_error("Put a sink's options under a target's name, as in sink={'prod': {..} }.") }}
  {% endif %}
  {% set name = freshet_name(relation.schema ~ '.' ~ relation.identifier) %}
  {% set options = by_target.get(target.name) %}
  {% call statement('sink') %}
    {% if options %}
      create sink if not exists {{ name }} from {{ relation }} with ({{ freshet_options(options) }});
      alter sink {{ name }} set ({{ freshet_options(options) }})
    {% else %}
      drop sink if exists {{ name }}
    {% endif %}
  {% endcall %}
{% endmacro %}

{% macro freshet_is_on(relation) -%}
  schemaname = {{ freshet_literal(relation.schema) }} and tablename = {{ freshet_literal(relation.identifier) }}
{%- endmacro %}

{% macro freshet_options(options) -%}
  {% for name, value in options.items() %}{{ freshet_name(name) }} = {{ freshet_literal(value) }}{{ ', ' if not loop.last }}{% endfor %}
{%- endmacro %}

{% macro freshet_literal(value) -%} '{{ value | string | replace("'", "''") }}' {%- endmacro %}

{% macro freshet_name(name) -%} "{{ name | replace('"', '""') }}" {%- endmacro %}
