# PID 1 of a sandbox. It builds the root file system, prints "ready", and reaps orphans until its standard input ends.
# When it exits, the kernel kills every other process of the PID namespace.
# Arguments: ROOT USER_ID, then MODE SOURCE TARGET for each bind mount, where MODE is ro or rw.
# Input: SOURCE and TARGET of further bind mounts within the sandbox, each ended by NUL. It prints "ready" after each.
set -euo pipefail
umask 022
root=$1 user_id=$2
shift 2

bind_path() {
  local source=$1 target=$root$2
  if [[ -d $source ]]; then
    mkdir -p "$target"
  elif [[ ! -e $target ]]; then
    mkdir -p "${target%/*}"
    : >"$target"
  fi
  mount --rbind "$source" "$target"
}

# A remount is not recursive.
remount_read_only() {
  findmnt --submounts --noheadings --raw --output TARGET --mountpoint "$root$1" | while read -r escaped_target; do
    printf -v target %b "$escaped_target"
    mount --options remount,bind,ro "$target"
  done
}

mount --types tmpfs --options mode=755 sandbox "$root"
mkdir "$root"/{dev,etc,proc}
mount --types proc proc "$root/proc"
for device in null zero full random urandom; do
  bind_path "/dev/$device" "/dev/$device"
done
ln -s /proc/self/fd "$root/dev/fd"
ln -s fd/0 "$root/dev/stdin"
ln -s fd/1 "$root/dev/stdout"
ln -s fd/2 "$root/dev/stderr"
echo "engine:x:$user_id:$user_id::/tmp:/bin/sh" >"$root/etc/passwd"
echo "engine:x:$user_id:" >"$root/etc/group"
while (($#)); do
  bind_path "$2" "$3"
  [[ $1 == rw ]] || remount_read_only "$3"
  shift 3
done

cd "$root"
pivot_root . .
umount --lazy --no-mtab .
cd /
mount --options remount,bind,ro /

echo ready
while IFS= read -rd '' source && IFS= read -rd '' target; do
  mount --no-mtab --rbind "$source" "$target"
  echo ready
done
