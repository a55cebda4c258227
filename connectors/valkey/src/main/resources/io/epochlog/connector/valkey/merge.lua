-- The functions that merge a value into a stored one. Both are text, because Lua numbers are doubles.
-- A function returns nil if the stored text is not of the column's type.
local byte, find, format, match = string.byte, string.find, string.format, string.match
local rep, sub, tonumber = string.rep, string.sub, tonumber
local LIMB_DIGITS, LIMB_BASE = 14, 1e14
local NON_FINITE = {NaN = true, Infinity = true, ['-Infinity'] = true}
local DECIMAL_PATTERN = '^(-?)(%d+)%.?(%d*)$'

-- The operator < follows the server's locale.
local function is_less_bytes(left, right)
  for index = 1, math.min(#left, #right) do
    local difference = byte(left, index) - byte(right, index)
    if difference ~= 0 then return difference < 0 end
  end
  return #left < #right
end

local function add_decimals(left, right)
  local sign, left_integer, left_fraction = match(left, DECIMAL_PATTERN)
  local right_sign, right_integer, right_fraction = match(right, DECIMAL_PATTERN)
  if not (sign or NON_FINITE[left]) then return nil end
  if not sign then return (right_sign or left == right) and left or 'NaN' end
  if not right_sign then return right end

  local scale = math.max(#left_fraction, #right_fraction)
  local larger = left_integer .. left_fraction .. rep('0', scale - #left_fraction)
  local smaller = right_integer .. right_fraction .. rep('0', scale - #right_fraction)
  local digits = ''
  if #larger <= LIMB_DIGITS and #smaller <= LIMB_DIGITS then
    local sum = tonumber(sign .. larger) + tonumber(right_sign .. smaller)
    sign, digits = sum < 0 and '-' or '', format('%014d', math.abs(sum))
  else
    local width = math.ceil((math.max(#larger, #smaller) + 1) / LIMB_DIGITS) * LIMB_DIGITS
    larger, smaller = rep('0', width - #larger) .. larger, rep('0', width - #smaller) .. smaller
    local factor, carry = sign == right_sign and 1 or -1, 0
    if factor < 0 and is_less_bytes(larger, smaller) then
      larger, smaller, sign = smaller, larger, right_sign
    end
    for last = width, 1, -LIMB_DIGITS do
      local first = last - LIMB_DIGITS + 1
      local limb = sub(larger, first, last) + factor * sub(smaller, first, last) + carry
      carry = limb < 0 and -1 or limb >= LIMB_BASE and 1 or 0
      digits = format('%014d', limb - carry * LIMB_BASE) .. digits
    end
  end
  local integer = match(sub(digits, 1, #digits - scale), '^0*(%d+)$')
  return (find(digits, '[1-9]') and sign or '') .. integer
    .. (scale > 0 and '.' .. sub(digits, -scale) or '')
end

local function add_integers(left, right)
  if #left <= LIMB_DIGITS and #right <= LIMB_DIGITS and find(left, '^-?%d+$') then
    return format('%d', left + right)
  end
  return add_decimals(left, right)
end

-- Rounding to a double keeps the order of two numbers, unless it makes them equal.
local function is_less_number(left, right)
  local left_double, right_double = tonumber(left), tonumber(right)
  if not (left_double and right_double) then return nil end
  if left == 'NaN' or right == 'NaN' then return left ~= 'NaN' end
  if left_double ~= right_double then return left_double < right_double end
  local difference = add_decimals(left, sub(right, 1, 1) == '-' and sub(right, 2) or '-' .. right)
  return difference and sub(difference, 1, 1) == '-'
end

-- In ISO 8601, the year and the fraction of a second vary in width.
local function is_less_time(left, right)
  local left_year, left_rest = match(left, '^([+-]?%d+)(-[^Z]*)')
  local right_year, right_rest = match(right, '^([+-]?%d+)(-[^Z]*)')
  if not (left_year and right_year) then return nil end
  if left_year ~= right_year then return tonumber(left_year) < tonumber(right_year) end
  return is_less_bytes(left_rest, right_rest)
end

local function create_selector(is_less, keeps_less)
  return function(stored, value)
    if stored == value then return stored end
    local is_stored_less = is_less(stored, value)
    if is_stored_less == nil then return nil end
    return is_stored_less == keeps_less and stored or value
  end
end

local MERGE_FUNCTIONS = {
  add_integers = add_integers,
  add_decimals = add_decimals,
  min_number = create_selector(is_less_number, true),
  max_number = create_selector(is_less_number, false),
  min_time = create_selector(is_less_time, true),
  max_time = create_selector(is_less_time, false),
  min_bytes = create_selector(is_less_bytes, true),
  max_bytes = create_selector(is_less_bytes, false),
  replace = function(_, value) return value end,
}
