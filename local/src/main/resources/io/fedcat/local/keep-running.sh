# Runs a service, and starts it again when it crashes. Its arguments are the java command and the service's directory.
# It ends when the service is asked to stop, or when the file "keeper" no longer names this process.
java=$1 home=$2 pause=1
is_wanted() { [ "$(cat "$home/keeper" 2>/dev/null)" = $$ ]; }

echo $$ >"$home/keeper"
while is_wanted; do
  began=$(date +%s)
  "$java" "@$home/java.options" &
  echo $! >"$home/pid"
  wait $!
  status=$?
  case $status in 0 | 130 | 143) exit ;; esac
  # A service that cannot start must not keep the machine busy.
  [ $(($(date +%s) - began)) -lt 60 ] || pause=1
  is_wanted && echo "The service ended with status $status. It starts again in $pause s."
  left=$pause
  while [ $left -gt 0 ] && is_wanted; do
    sleep 1
    left=$((left - 1))
  done
  [ $pause -ge 16 ] || pause=$((2 * pause))
done
