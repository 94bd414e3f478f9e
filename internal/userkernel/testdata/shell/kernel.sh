# Evaluates each input as shell commands, which may set the output.
echo tallyport-kernel 1
while read -r request_id parameter_bytes input_bytes; do
  parameters=$(head -c "$parameter_bytes")
  output='{}'
  eval "$(head -c "$input_bytes")"
  printf '%s %s\n' "$request_id" "$output"
done
