CREATE TABLE carriers (carrier_id INT PRIMARY KEY, name TEXT, country TEXT, tier TEXT, rating INT);
CREATE TABLE customers (customer_id INT PRIMARY KEY, name TEXT, country TEXT, segment TEXT, manager_id INT, credit_usd DECIMAL(12,2));
CREATE TABLE trucks (truck_id BIGINT PRIMARY KEY, carrier_id INT, home_port INT, make TEXT, fuel TEXT, axles INT, built_year INT);
