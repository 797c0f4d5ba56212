{#- What goes with a materialized view. Each macro makes the view have what its configuration lists, and changes nothing
    that is already right. If the configuration lacks the key, the macro leaves alone what was made by hand. -#}

{#- A replacement is refused if it takes away a column that a policy or an index reads. Nobody sees the view as this leaves
    it, since the same transaction gives the policies their conditions again. Subscribers would still get a snapshot, so
    the policies are not touched without need. -#}
{% macro freshet_release_columns(relation, replacement, policies, indexes) %}
  {% set wanted = [] %}
  {% for index in indexes or [] %} {% do wanted.append(freshet_index_name(relation, index)) %} {% endfor %}
  {% for name in run_query('select indexname from pg_indexes where ' ~ freshet_is_on(relation)).columns[0].values() %}
    {% if indexes is not none and name.startswith('dbt_') and name not in wanted %}
      {% call statement('index') %} drop index {{ freshet_name(relation.schema) }}.{{ freshet_name(name) }} {% endcall %}
    {% endif %}
  {% endfor %}
  {% if policies is not none and adapter.is_refused(replacement) %}
    {% for name in freshet_policies_of(relation) %}
      {% call statement('policy') %} alter policy {{ freshet_name(name) }} on {{ relation }} using (false) {% endcall %}
    {% endfor %}
  {% endif %}
{% endmacro %}

{% macro freshet_policies_of(relation) %}
  {{ return(run_query('select policyname from pg_policies where ' ~ freshet_is_on(relation)).columns[0].values()) }}
{% endmacro %}

{% macro freshet_apply_policies(relation, policies) %}
  {% if policies is none %} {{ return('') }} {% endif %}
  {% set existing = freshet_policies_of(relation) %}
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
{% macro freshet_index_name(relation, index) %}
  {{ return('dbt_' ~ local_md5(relation.identifier ~ ' ' ~ index.columns | join(', '))) }}
{% endmacro %}

{% macro freshet_apply_indexes(relation, indexes) %}
  {% for index in indexes or [] %}
    {% call statement('index') %}
      create {{ 'unique' if index.get('unique') }} index if not exists {{ freshet_index_name(relation, index) }}
      on {{ relation }} ({{ index.columns | join(', ') }})
    {% endcall %}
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

{#- A later model of the same run would make such a sink anew, and nobody would see that its backlog was gone. -#}
{% macro freshet_check_drop_spares_sinks(relation) %}
  {% set before = run_query('show sinks').columns[0].values() %}
  {% if not before %} {{ return('') }} {% endif %}
  {% call statement('trial') %}
    savepoint trial; drop {{ relation.type | replace('_', ' ') }} {{ relation }} cascade
  {% endcall %}
  {% set lost = before | reject('in', run_query('show sinks').columns[0].values()) | list %}
  {% call statement('trial') %} rollback to trial {% endcall %}
  {% if lost %}
    {{ exceptions.raise_compiler_error(
      relation ~ ' must be dropped with its readers, which would drop the sink ' ~ lost | join(' and ') ~
      ' and lose changes. Drop that sink yourself first, or swap a schema in.') }}
  {% endif %}
{% endmacro %}

{% macro freshet_is_on(relation) -%}
  schemaname = {{ freshet_literal(relation.schema) }} and tablename = {{ freshet_literal(relation.identifier) }}
{%- endmacro %}

{% macro freshet_options(options) -%}
  {% for name, value in options.items() %}{{ freshet_name(name) }} = {{ freshet_literal(value) }}{{ ', ' if not loop.last }}{% endfor %}
{%- endmacro %}

{% macro freshet_literal(value) -%} '{{ value | string | replace("'", "''") }}' {%- endmacro %}

{% macro freshet_name(name) -%} "{{ name | replace('"', '""') }}" {%- endmacro %}
