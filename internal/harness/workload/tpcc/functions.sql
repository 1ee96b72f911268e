-- TPC-C's five transactions, from clauses 2.4 to 2.8. Each returns what its terminal would show.

-- An item that does not exist ends the order with P0002.
CREATE FUNCTION tpcc_new_order(p_w int, p_d int, p_c int, p_items int[], p_suppliers int[], p_quantities int[],
    OUT order_id int, OUT total numeric, OUT last_name text, OUT credit text, OUT discount numeric,
    OUT warehouse_tax numeric, OUT district_tax numeric,
    OUT names text[], OUT prices numeric[], OUT in_stock int[], OUT brands text)
LANGUAGE plpgsql AS $$
DECLARE
    v_lines      int := cardinality(p_items);
    v_price      numeric;
    v_name       text;
    v_item_data  text;
    v_stock_data text;
    v_left       int;
    v_dist_info  text;
BEGIN
    SELECT w_tax INTO STRICT warehouse_tax FROM warehouse WHERE w_id = p_w;
    UPDATE district SET d_next_o_id = d_next_o_id + 1 WHERE d_w_id = p_w AND d_id = p_d
    RETURNING d_next_o_id - 1, d_tax INTO STRICT order_id, district_tax;
    SELECT c_discount, c_last, c_credit INTO STRICT discount, last_name, credit
      FROM customer WHERE c_w_id = p_w AND c_d_id = p_d AND c_id = p_c;
    INSERT INTO orders VALUES (p_w, p_d, order_id, p_c, now(), NULL, v_lines,
                               CASE WHEN p_w = ALL (p_suppliers) THEN 1 ELSE 0 END);
    INSERT INTO new_order VALUES (p_w, p_d, order_id);

    total := 0;
    brands := '';
    FOR n IN 1 .. v_lines LOOP
        SELECT i_price, i_name, i_data INTO STRICT v_price, v_name, v_item_data FROM item WHERE i_id = p_items[n];
        UPDATE stock
           SET s_quantity = s_quantity - p_quantities[n] + CASE WHEN s_quantity >= p_quantities[n] + 10 THEN 0 ELSE 91 END,
               s_ytd = s_ytd + p_quantities[n],
               s_order_cnt = s_order_cnt + 1,
               s_remote_cnt = s_remote_cnt + CASE WHEN s_w_id = p_w THEN 0 ELSE 1 END
         WHERE s_w_id = p_suppliers[n] AND s_i_id = p_items[n]
        RETURNING s_quantity, s_data,
                  CASE p_d WHEN 1 THEN s_dist_01 WHEN 2 THEN s_dist_02 WHEN 3 THEN s_dist_03 WHEN 4 THEN s_dist_04
                           WHEN 5 THEN s_dist_05 WHEN 6 THEN s_dist_06 WHEN 7 THEN s_dist_07 WHEN 8 THEN s_dist_08
                           WHEN 9 THEN s_dist_09 ELSE s_dist_10 END
          INTO STRICT v_left, v_stock_data, v_dist_info;
        INSERT INTO order_line
        VALUES (p_w, p_d, order_id, n, p_items[n], p_suppliers[n], NULL, p_quantities[n], p_quantities[n] * v_price, v_dist_info);

        total := total + p_quantities[n] * v_price;
        names := array_append(names, v_name);
        prices := array_append(prices, v_price);
        in_stock := array_append(in_stock, v_left);
        brands := brands || CASE WHEN v_item_data LIKE '%ORIGINAL%' AND v_stock_data LIKE '%ORIGINAL%' THEN 'B' ELSE 'G' END;
    END LOOP;
    total := round(total * (1 - discount) * (1 + warehouse_tax + district_tax), 2);
END $$;

-- The customer p_c, or if that is 0, the middle one of those with a last name.
CREATE FUNCTION tpcc_find_customer(p_w int, p_d int, p_c int, p_last text) RETURNS int
LANGUAGE plpgsql AS $$
DECLARE
    v_namesakes int[];
BEGIN
    IF p_c <> 0 THEN
        RETURN p_c;
    END IF;
    SELECT array_agg(c_id ORDER BY c_first) INTO v_namesakes
      FROM customer WHERE c_w_id = p_w AND c_d_id = p_d AND c_last = p_last;
    RETURN v_namesakes[(cardinality(v_namesakes) + 1) / 2];
END $$;

CREATE FUNCTION tpcc_payment(p_w int, p_d int, p_c_w int, p_c_d int, p_c int, p_last text, p_amount numeric,
    OUT customer_id int, OUT balance numeric, OUT credit text, OUT credit_limit numeric, OUT discount numeric,
    OUT since timestamp, OUT notes text, OUT customer_address text, OUT warehouse_address text, OUT district_address text)
LANGUAGE plpgsql AS $$
DECLARE
    v_warehouse text;
    v_district  text;
BEGIN
    UPDATE warehouse SET w_ytd = w_ytd + p_amount WHERE w_id = p_w
    RETURNING w_name, concat_ws(' ', w_street_1, w_street_2, w_city, w_state, w_zip) INTO STRICT v_warehouse, warehouse_address;
    UPDATE district SET d_ytd = d_ytd + p_amount WHERE d_w_id = p_w AND d_id = p_d
    RETURNING d_name, concat_ws(' ', d_street_1, d_street_2, d_city, d_state, d_zip) INTO STRICT v_district, district_address;

    customer_id := tpcc_find_customer(p_c_w, p_c_d, p_c, p_last);
    UPDATE customer
       SET c_balance = c_balance - p_amount, c_ytd_payment = c_ytd_payment + p_amount, c_payment_cnt = c_payment_cnt + 1,
           c_data = CASE c_credit WHEN 'BC' THEN left(concat_ws(' ', c_id, c_d_id, c_w_id, p_d, p_w, p_amount, c_data), 500) ELSE c_data END
     WHERE c_w_id = p_c_w AND c_d_id = p_c_d AND c_id = customer_id
    RETURNING c_balance, c_credit, c_credit_lim, c_discount, c_since, CASE c_credit WHEN 'BC' THEN left(c_data, 200) END,
              concat_ws(' ', c_first, c_middle, c_last, c_street_1, c_street_2, c_city, c_state, c_zip, c_phone)
      INTO STRICT balance, credit, credit_limit, discount, since, notes, customer_address;
    INSERT INTO history VALUES (p_w, p_d, p_c_w, p_c_d, customer_id, now(), p_amount, v_warehouse || '    ' || v_district);
END $$;

-- A row for each line of the customer's last order.
CREATE FUNCTION tpcc_order_status(p_w int, p_d int, p_c int, p_last text)
RETURNS TABLE (line_count int, customer_id int, full_name text, balance numeric, order_id int, entered timestamp, carrier int,
               item_id int, supplier int, quantity int, amount numeric, delivered timestamp)
LANGUAGE plpgsql AS $$
BEGIN
    customer_id := tpcc_find_customer(p_w, p_d, p_c, p_last);
    SELECT concat_ws(' ', c_first, c_middle, c_last), c_balance INTO STRICT full_name, balance
      FROM customer WHERE c_w_id = p_w AND c_d_id = p_d AND c_id = customer_id;
    SELECT o_id, o_entry_d, o_carrier_id, o_ol_cnt INTO STRICT order_id, entered, carrier, line_count
      FROM orders WHERE o_w_id = p_w AND o_d_id = p_d AND o_c_id = customer_id ORDER BY o_id DESC LIMIT 1;
    RETURN QUERY
    SELECT line_count, customer_id, full_name, balance, order_id, entered, carrier,
           ol_i_id, ol_supply_w_id, ol_quantity, ol_amount::numeric, ol_delivery_d
      FROM order_line WHERE ol_w_id = p_w AND ol_d_id = p_d AND ol_o_id = order_id;
END $$;

-- Delivers each district's oldest order, and returns their numbers, with 0 for a district that has none.
CREATE FUNCTION tpcc_delivery(p_w int, p_carrier int) RETURNS int[]
LANGUAGE plpgsql AS $$
DECLARE
    v_orders   int[];
    v_order    int;
    v_customer int;
    v_total    numeric;
BEGIN
    FOR d IN 1 .. 10 LOOP
        SELECT no_o_id INTO v_order FROM new_order WHERE no_w_id = p_w AND no_d_id = d ORDER BY no_o_id LIMIT 1 FOR UPDATE;
        v_orders := array_append(v_orders, coalesce(v_order, 0));
        CONTINUE WHEN v_order IS NULL;

        DELETE FROM new_order WHERE no_w_id = p_w AND no_d_id = d AND no_o_id = v_order;
        UPDATE orders SET o_carrier_id = p_carrier WHERE o_w_id = p_w AND o_d_id = d AND o_id = v_order
        RETURNING o_c_id INTO STRICT v_customer;
        UPDATE order_line SET ol_delivery_d = now() WHERE ol_w_id = p_w AND ol_d_id = d AND ol_o_id = v_order;
        SELECT sum(ol_amount) INTO v_total FROM order_line WHERE ol_w_id = p_w AND ol_d_id = d AND ol_o_id = v_order;
        UPDATE customer SET c_balance = c_balance + v_total, c_delivery_cnt = c_delivery_cnt + 1
         WHERE c_w_id = p_w AND c_d_id = d AND c_id = v_customer;
    END LOOP;
    RETURN v_orders;
END $$;

-- Counts the items of the district's last 20 orders of which the warehouse has fewer than a threshold.
CREATE FUNCTION tpcc_stock_level(p_w int, p_d int, p_threshold int) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
    v_next int;
    v_low  bigint;
BEGIN
    SELECT d_next_o_id INTO STRICT v_next FROM district WHERE d_w_id = p_w AND d_id = p_d;
    SELECT count(DISTINCT s_i_id) INTO v_low
      FROM order_line JOIN stock ON s_w_id = ol_w_id AND s_i_id = ol_i_id
     WHERE ol_w_id = p_w AND ol_d_id = p_d AND ol_o_id >= v_next - 20 AND ol_o_id < v_next AND s_quantity < p_threshold;
    RETURN v_low;
END $$;
