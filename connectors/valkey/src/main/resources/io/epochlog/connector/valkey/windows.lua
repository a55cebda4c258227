-- The function with which applications read windows. WindowLayout.java writes the definition, and
-- Buckets.java the buckets. In Lua, a bucket's element N has the index N + 1.
local RANKS_BY_NON_FINITE = {['-Infinity'] = -1, Infinity = 1, NaN = 2}
local cached_text, cached_definition

-- The operator < would use the server's locale.
local function compare_texts(left, right)
  for index = 1, math.min(#left, #right) do
    local difference = string.byte(left, index) - string.byte(right, index)
    if difference ~= 0 then return difference end
  end
  return #left - #right
end

local function compare_numbers(left, right)
  local left_rank, right_rank = RANKS_BY_NON_FINITE[left], RANKS_BY_NON_FINITE[right]
  if left_rank or right_rank then return (left_rank or 0) - (right_rank or 0) end
  local difference = left - right
  if difference < 0 or difference > 0 or left == right then return difference end
  return tonumber(format_decimal(add_value(add_value({}, left, 1), right, -1)))
end

-- Returns a decimal, the name of a non-finite number, or nil without a value.
local function sum_elements(buckets, element)
  local sum, non_finite
  for _, bucket in ipairs(buckets) do
    local value = bucket[element + 1]
    if RANKS_BY_NON_FINITE[value] then
      non_finite = (non_finite or value) == value and value or 'NaN'
    elseif value ~= cjson.null then
      sum = add_value(sum or {}, value, 1)
    end
  end
  return non_finite or sum
end

local function count_elements(buckets, element)
  local count = 0
  for _, bucket in ipairs(buckets) do count = count + bucket[element + 1] end
  return count
end

-- Returns the bucket whose element is the greatest, or with sign -1 the least.
local function find_bucket(buckets, element, compare_values, sign)
  local best
  for _, bucket in ipairs(buckets) do
    local value = bucket[element + 1]
    if value ~= cjson.null and (not best or sign * compare_values(value, best[element + 1]) > 0) then
      best = bucket
    end
  end
  return best
end

local function format_date(day)
  local function count_days_before(year)
    local past = year - 1
    return 365 * past + math.floor(past / 4) - math.floor(past / 100) + math.floor(past / 400) - 719162
  end
  local year = 1971 + math.floor(day / 365.2425)
  while count_days_before(year) > day do year = year - 1 end
  local february = count_days_before(year + 1) - count_days_before(year) - 337
  day = day - count_days_before(year)
  for month, length in ipairs({31, february, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31}) do
    if day < length then return string.format('%04d-%02d-%02d', year, month, day + 1) end
    day = day - length
  end
end

local function format_time(seconds, micros)
  local fraction = micros == 0 and '' or string.gsub(string.format('.%06d', micros), '000$', '')
  return string.format('"%sT%02d:%02d:%02d%sZ"', format_date(math.floor(seconds / 86400)),
    math.floor(seconds / 3600) % 24, math.floor(seconds / 60) % 60, seconds % 60, fraction)
end

-- A double cannot hold every count of microseconds.
local function format_timestamp(value)
  local minus, digits = string.match(value, '^(-?)(%d+)$')
  local sign = minus == '' and 1 or -1
  local micros = sign * string.sub(digits, -6)
  local seconds = sign * (tonumber(string.sub(digits, 1, -7)) or 0)
  return format_time(seconds + math.floor(micros / 1e6), micros % 1e6)
end

local function format_value(column, value)
  if not column.is_numeric or RANKS_BY_NON_FINITE[value] then return cjson.encode(value) end
  if column.type == 'boolean' then return tostring(value ~= 0) end
  if column.type == 'date' then return '"' .. format_date(value) .. '"' end
  return column.type == 'timestamp' and format_timestamp(value) or tostring(value)
end

local function format_double(number)
  if number == math.huge then return '"Infinity"' end
  if number == -math.huge then return '"-Infinity"' end
  local text = string.format('%.15g', number)
  return tonumber(text) == number and text or string.format('%.17g', number)
end

-- Only the final division and root are rounded.
local function format_statistic(column, buckets)
  local count = count_elements(buckets, column.operands[1])
  local divisor = string.find(column.aggregate, '_SAMP$') and count - 1 or count
  if divisor <= 0 then return 'null' end
  local sum = sum_elements(buckets, column.operands[2]) or {}
  if type(sum) == 'string' then return column.aggregate == 'AVG' and cjson.encode(sum) or '"NaN"' end
  if column.aggregate == 'AVG' then return format_double(format_decimal(sum) / count) end
  local spread = add_product({}, {[0] = count}, sum_elements(buckets, column.operands[3]) or {}, 1)
  local variance = math.max(0, format_decimal(add_product(spread, sum, sum, -1)) / count / divisor)
  return format_double(string.find(column.aggregate, '^STDDEV') and math.sqrt(variance) or variance)
end

local function format_result(column, element, buckets)
  local aggregate, bucket = column.aggregate, nil
  if aggregate == 'COUNT' then
    return string.format('%d', count_elements(buckets, element))
  elseif aggregate == 'SUM' then
    local sum = count_elements(buckets, column.operands[1]) ~= 0 and sum_elements(buckets, element)
    return type(sum) == 'table' and format_decimal(sum) or cjson.encode(sum or cjson.null)
  elseif aggregate == 'MIN' or aggregate == 'MAX' then
    bucket = find_bucket(buckets, element, column.is_numeric and compare_numbers or compare_texts,
      aggregate == 'MIN' and -1 or 1)
  elseif aggregate == 'ORDERED' then
    bucket = find_bucket(buckets, column.operands[1], compare_texts, 1)
  else
    return format_statistic(column, buckets)
  end
  return bucket and format_value(column, bucket[element + 1]) or 'null'
end

local function format_window(window, columns, all_buckets, time, horizon)
  local function round_down(seconds) return seconds - seconds % window.resolution end
  local end_time = round_down(time) + window.resolution
  local start_time =
    math.min(end_time, round_down(math.max(time - window.size, horizon + window.horizon_offset)))
  local buckets, values = {}, {}
  for _, bucket in ipairs(all_buckets) do
    if bucket[1] >= start_time and bucket[1] < end_time then buckets[#buckets + 1] = bucket end
  end
  for element, column in ipairs(columns) do
    if column.position > 0 then
      values[column.position] = cjson.encode(column.name) .. ':' .. format_result(column, element, buckets)
    end
  end
  return string.format('%s:{"start":%s,"end":%s,"values":{', cjson.encode(window.name),
    format_time(start_time, 0), format_time(end_time, 0)) .. table.concat(values, ',') .. '}}'
end

local function get_windows(keys, arguments)
  local time = tonumber(arguments[1] or redis.call('TIME')[1])
  if #keys ~= 2 or not time or not (math.abs(time) < 1e11) then
    return redis.error_reply('ERR expected the keys epochlog:horizon:N:PREFIX and that of a group, '
      .. 'and optionally a time in seconds since 1970')
  end
  local text, horizon = unpack(redis.call('HMGET', keys[1], 'definition', 'horizon'))
  if not text or string.sub(text, 1, 1) ~= '{' then
    return redis.error_reply('ERR the first key is not the horizon of a sink with windows')
  end
  if text ~= cached_text then cached_text, cached_definition = text, cjson.decode(text) end
  local history, recent = unpack(redis.call('HMGET', keys[2], '_history', '_buckets'))
  local buckets = cjson.decode('[' .. string.sub((history or '') .. (recent or ''), 2) .. ']')
  local windows = {}
  for index, window in ipairs(cached_definition.windows) do
    windows[index] =
      format_window(window, cached_definition.columns, buckets, math.floor(time), tonumber(horizon))
  end
  return '{' .. table.concat(windows, ',') .. '}'
end

redis.register_function{
  function_name = 'epochlog_get_windows', callback = get_windows, flags = {'no-writes'}}
