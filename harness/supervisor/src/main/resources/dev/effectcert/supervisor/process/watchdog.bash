# Reads "add PID" and "remove PID" lines. At end of file the owning JVM has exited, and every process of the remaining
# groups is killed. $1 and $2 are the prefixes of the owner's two markers. Membership is defined as in ProcessTable.
trap '' HUP INT TERM
# The values of roots are start times, since a root can exit and another process get its pid.
declare -A roots=() stopped=()

read_stat() {
  local line=
  read -r -d '' line <"/proc/$1/stat"
  # The command name may contain spaces and parentheses.
  set -- ${line##*) }
  parent=$2 session=$4 start_time=${20}
  [[ $start_time ]]
}

add_root() {
  local parent session start_time
  read_stat "$1"
  roots[$1]=${start_time:-exited}
}

# The session of a root outlives it.
is_root() {
  local parent session start_time
  [[ ${roots[$1]} ]] && { ! read_stat "$1" || [[ $start_time == "${roots[$1]}" ]]; }
}

while read -r operation pid; do
  if [[ $operation == add ]]; then add_root "$pid"; else unset "roots[$pid]"; fi
done

read_stat $$
watchdog_start_time=$start_time
# A stopped process neither forks nor orphans its children, so the scans converge.
changed=1
while ((changed)); do
  changed=0
  candidates=()
  for directory in /proc/[0-9]*; do
    pid=${directory#/proc/}
    [[ ! ${stopped[$pid]} ]] && read_stat "$pid" && ((start_time >= watchdog_start_time)) || continue
    if is_root "$pid" || is_root "$parent" || is_root "$session"; then
      kill -STOP "$pid"
      roots[$pid]=$start_time stopped[$pid]=1 changed=1
    else
      candidates+=("$directory/environ")
    fi
  done
  for file in $(grep -lszF -- "$1" /dev/null "${candidates[@]}") \
    $(grep -lsE -- " $2[0-9]{7} " /dev/null "${candidates[@]/%environ/limits}"); do
    add_root "${file//[^0-9]/}"
    changed=1
  done
done
kill -KILL "${!stopped[@]}"
