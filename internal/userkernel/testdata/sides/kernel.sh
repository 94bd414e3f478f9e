# Outputs the names and sizes of its inputs, and as many bytes of padding as its parameters say.
echo tallyport-kernel 1
while read -r request_id parameter_bytes input_bytes names; do
  padding_bytes=$(head -c "$parameter_bytes")
  head -c "$input_bytes" >/dev/null
  printf "%s {\"names\":\"%s\",\"padding\":\"%${padding_bytes:-0}s\"}\n" "$request_id" "$names" ""
done
