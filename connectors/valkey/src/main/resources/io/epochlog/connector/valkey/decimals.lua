-- Exact decimal arithmetic. A decimal maps an index to a limb, and its value is the sum of each
-- limb times 10 ^ (7 * index). Limbs may be negative or exceed the base until they are normalized.
local BASE, LIMB_DIGITS = 1e7, 7

local function add_limb(decimal, index, limb)
  local carry = math.floor(limb / BASE)
  decimal[index] = (decimal[index] or 0) + limb - carry * BASE
  if carry ~= 0 then decimal[index + 1] = (decimal[index + 1] or 0) + carry end
end

-- Adds sign times value, which is an integer or the text of a finite number.
local function add_value(decimal, value, sign)
  if type(value) == 'number' then
    add_limb(decimal, 0, sign * value)
    return decimal
  end
  local minus, whole, fraction = string.match(value, '^(-?)(%d+)%.?(%d*)$')
  local digits = string.rep('0', -#whole % LIMB_DIGITS) .. whole
  local index = #digits / LIMB_DIGITS
  digits = digits .. fraction .. string.rep('0', -#fraction % LIMB_DIGITS)
  sign = minus == '' and sign or -sign
  for offset = 1, #digits, LIMB_DIGITS do
    index = index - 1
    decimal[index] = (decimal[index] or 0) + sign * string.sub(digits, offset, offset + 6)
  end
  return decimal
end

-- Returns the limbs of the magnitude, the range of their indexes, and the sign.
local function normalize_decimal(decimal, sign)
  local low, high, limbs, carry = 0, 0, {}, 0
  for index in pairs(decimal) do low, high = math.min(low, index), math.max(high, index) end
  high = high + 2
  for index = low, high do
    local limb = sign * (decimal[index] or 0) + carry
    carry = math.floor(limb / BASE)
    limbs[index] = limb - carry * BASE
  end
  if carry < 0 then return normalize_decimal(decimal, -sign) end
  return limbs, low, high, sign
end

local function add_product(decimal, left, right, sign)
  local left_limbs, _, _, left_sign = normalize_decimal(left, 1)
  local right_limbs, _, _, right_sign = normalize_decimal(right, 1)
  sign = sign * left_sign * right_sign
  for left_index, left_limb in pairs(left_limbs) do
    for right_index, right_limb in pairs(right_limbs) do
      add_limb(decimal, left_index + right_index, sign * left_limb * right_limb)
    end
  end
  return decimal
end

local function format_decimal(decimal)
  local limbs, low, high, sign = normalize_decimal(decimal, 1)
  local parts = {}
  for index = high, low, -1 do
    parts[#parts + 1] = string.format(index == 0 and '%07d.' or '%07d', limbs[index])
  end
  local whole, fraction = string.match(table.concat(parts), '^0*(%d+)%.(%d-)0*$')
  return (sign < 0 and '-' or '') .. whole .. (fraction == '' and '' or '.' .. fraction)
end

