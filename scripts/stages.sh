# Sourced after environment.sh. Runs the stages of a test run, concurrently if there are 16 cores.

is_parallel=$(($(count_jobs 1500) >= 16))
stage_pids=()
stage_logs=()
stages_exit_code=0

# Runs the command $2... in a subshell, and prints its outcome and duration as those of stage $1.
run_stage() {
  local start_seconds=$SECONDS outcome=passed
  ("${@:2}") || outcome=FAILED
  echo "Stage $1 $outcome after $((SECONDS - start_seconds)) s"
  [[ $outcome == passed ]]
}

# Like run_stage, but in the background if possible, with the output in build/stages/$1.log.
start_stage() {
  if ((!is_parallel)); then
    run_stage "$@" || stages_exit_code=1
    return
  fi
  local log_path=$root/build/stages/$1.log
  mkdir -p "${log_path%/*}"
  # Without job control, a background job and its children would ignore SIGINT, which tests send.
  (
    trap - INT QUIT
    run_stage "$@"
  ) >"$log_path" 2>&1 &
  stage_pids+=($!)
  stage_logs+=("$log_path")
}

# Prints the output of each started stage when it has ended. Fails if any stage has.
wait_for_stages() {
  local index
  for index in "${!stage_pids[@]}"; do
    wait "${stage_pids[index]}" || stages_exit_code=1
    # Omits ctest's lines for each test that passes in less than 100 s.
    sed -E '/^ +Start +[0-9]+: /d; / Test +#[0-9]+: .* Passed +[0-9]{1,2}\.[0-9]+ sec$/d' \
      "${stage_logs[index]}"
  done
  return $stages_exit_code
}
